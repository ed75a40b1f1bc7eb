package etcdserver

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOldestCopiesStartAfterTheNewestQuorum(t *testing.T) {
	survey := memberSurvey{{name: "a", commitIndex: 5}, {name: "b", commitIndex: 5}, {name: "c", commitIndex: 9}}
	for name, expected := range map[string]bool{"a": true, "b": false, "c": true} {
		assert.Equal(t, expected, survey.isInNewestQuorum(name), name)
	}
}

// A member that missed the agreement would replace itself, and could later start from its copy under the removed ID.
func TestAgreementLastsWhileAStartingMemberDoesNotAnswer(t *testing.T) {
	silent := memberAnswer{err: errors.New("connection refused")}
	assert.True(t, memberSurvey{{copyState: copyAgreed}, {clusterID: "1", hasRun: true}, silent}.haveAllAgreed())
	assert.False(t, memberSurvey{{copyState: copyAgreed}, {copyState: copyAgreed}, silent}.haveAllAgreed())
	assert.False(t, memberSurvey{{copyState: copyAgreed}, {copyState: copyAgreed}, {copyState: copyFound}}.haveAllAgreed())
}
