//go:build linux

package edgebench

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/encoder"
)

// Style is the order of a viewer's requests.
type Style string

const (
	// StyleSequential requests a part after the playlist has listed it.
	StyleSequential Style = "sequential"
	// StyleHinted requests the preload hint together with the blocking playlist.
	StyleHinted Style = "hinted"
)

// Case is one server with one kind of viewer.
type Case struct {
	Server   string            `json:"server"`
	Protocol scenario.Protocol `json:"protocol"`
	Style    Style             `json:"style"`
	Rung     string            `json:"rung"`
}

// ServerLabel returns the server's name without the path of its binary.
func (c Case) ServerLabel() string {
	label, _, _ := strings.Cut(c.Server, "=")
	return label
}

// ListCases returns every combination. Servers vary fastest, so that those to be compared run close in time.
func ListCases(servers, protocols, styles, rungs []string) ([]Case, error) {
	var cases []Case
	for _, rung := range rungs {
		for _, protocol := range protocols {
			for _, style := range styles {
				for _, server := range servers {
					cases = append(cases, Case{Server: server, Protocol: scenario.Protocol(protocol), Style: Style(style), Rung: rung})
				}
			}
		}
	}
	for _, listed := range cases {
		if err := listed.validate(); err != nil {
			return nil, err
		}
	}
	if len(cases) == 0 {
		return nil, errors.New("servers, protocols, styles and rungs each need at least one entry")
	}
	return cases, nil
}

func (c Case) validate() error {
	if !slices.Contains(scenario.Protocols, c.Protocol) {
		return fmt.Errorf("protocol is %q, expected one of %v", c.Protocol, scenario.Protocols)
	}
	if c.Style != StyleSequential && c.Style != StyleHinted {
		return fmt.Errorf("style is %q, expected %s or %s", c.Style, StyleSequential, StyleHinted)
	}
	if encoder.GetLadder().FindRung(c.Rung) < 0 {
		return fmt.Errorf("rung is %q, expected 240p, 360p, 480p, 720p or 1080p", c.Rung)
	}
	return validateServerName(c.Server)
}
