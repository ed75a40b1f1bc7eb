//go:build e2e

package control

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

func TestClusterPageOnAPhone(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{})
	prefix := strings.Repeat("spring-sale-", 4)
	for _, suffix := range []string{"b", "c"} {
		harness.RunChannelCommand(t, cluster, "create", prefix+suffix)
	}
	page := openClusterPage(t, cluster, cluster.AdminToken)
	require.NoError(t, page.SetViewport(t.Context(), 360, 640))
	harness.WaitForScript(t, page, `Boolean(globalThis.button = channels.querySelectorAll("button")[1])`)
	assert.True(t, harness.EvaluateScript[bool](t, page, "button.scrollWidth <= button.clientWidth"), "the end of a long name is hidden")

	// A node is listed as failed until its first report. That list is above the button, which moves when it disappears.
	harness.WaitForScript(t, page, `document.getElementById("failures").hidden`)

	// A poll changes the list while the mouse button is down.
	position := harness.EvaluateScript[struct{ X, Y float64 }](t, page, `button.scrollIntoView({block: "end"}), button.getBoundingClientRect().toJSON()`)
	sendMouseEvent := func(eventType string) {
		require.NoError(t, page.Call(t.Context(), "Input.dispatchMouseEvent",
			map[string]any{"type": eventType, "x": position.X + 5, "y": position.Y + 5, "button": "left", "clickCount": 1}, nil))
	}
	sendMouseEvent("mousePressed")
	harness.RunChannelCommand(t, cluster, "create", prefix+"d")
	harness.WaitForText(t, page, "channels", prefix+"d")
	sendMouseEvent("mouseReleased")
	harness.WaitForText(t, page, "detail", prefix+"c")
	const isInView = `(({top, bottom}) => top >= 0 && bottom <= innerHeight)(document.querySelector(%q).getBoundingClientRect())`
	assert.True(t, harness.EvaluateScript[bool](t, page, fmt.Sprintf(isInView, "#detail strong")), "the selected channel's details are out of view")

	harness.RunChannelCommand(t, cluster, "create", prefix+"a")
	harness.WaitForText(t, page, "channels", prefix+"a")
	assert.Equal(t, prefix+"c", harness.EvaluateScript[string](t, page, "document.activeElement.textContent"))

	harness.EvaluateScript[bool](t, page, "scrollTo(0, document.body.scrollHeight), true")
	for _, node := range cluster.ListNodes(topology.RoleControl) {
		node.Kill()
	}
	harness.WaitForText(t, page, "connection", "data is old")
	assert.True(t, harness.EvaluateScript[bool](t, page, fmt.Sprintf(isInView, "#connection")), "the warning has scrolled out of view")
	harness.CheckLayouts(t, page, "cluster-stale")
}

// TestLoneControlNodeWaitsForItsName starts the first pod of three, whose name is added to its own hosts file later.
func TestLoneControlNodeWaitsForItsName(t *testing.T) {
	t.Parallel()
	harness.SkipUnlessRoot(t)
	directory := t.TempDir()
	harness.RunVaselka(t, "certificate", directory)
	const script = `ip link set lo up; touch hosts; mount --bind hosts /etc/hosts; echo 0123456789abcdef > token
		"$0" control --certificate-dir . --admin-token-file token --host control-0.test --name a \
			--etcd-members a=control-0.test:8413,b=127.0.0.2:8413,c=127.0.0.3:8413 2> log &
		until grep -q "waiting for --host" log; do sleep 0.1; done
		echo 127.0.0.1 control-0.test > hosts
		curl -s --retry 30 --retry-delay 1 --retry-connrefused http://127.0.0.1:8410/livez
		curl -s http://127.0.0.1:8410/healthz http://127.0.0.1:8410/v1/nodes`
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "unshare", "--net", "--mount", "--pid", "--kill-child", "sh", "-ec", script, harness.ExecutablePath)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	assert.Regexp(t, "ok\nstarting: waiting for etcd\n.*is starting", string(output))
}
