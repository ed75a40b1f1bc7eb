package main

import (
	"crypto/tls"
	"fmt"
	"net/url"

	"github.com/spf13/cobra"

	"vaselka/internal/cluster/pki"
	"vaselka/internal/lab/load/baseline"
	"vaselka/internal/lab/load/loadgen"
)

func newPlayCommand() *cobra.Command {
	config := loadgen.PlayConfig{TLSConfig: new(tls.Config)}
	var authorityPath string
	var usesHTTP1 bool
	command := &cobra.Command{
		Use:     "play URL",
		Short:   "Watch a channel as one viewer, and print its statistics every second",
		Example: "  vaselka play http://127.0.0.1:8400/live/demo-1/index.m3u8",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if _, err := parsePlaylistURL("URL", arguments[0]); err != nil {
				return err
			}
			if config.Duration < 0 {
				return fmt.Errorf("--duration is %v, expected at least 0", config.Duration)
			}
			if authorityPath != "" {
				if config.TLSConfig.RootCAs, err = pki.LoadRoots(authorityPath); err != nil {
					return fmt.Errorf("--ca-file: %w", err)
				}
			}
			config.URL, config.UsesHTTP2, config.Output = arguments[0], !usesHTTP1, command.OutOrStdout()
			return loadgen.Play(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.DurationVar(&config.Duration, "duration", 0, "stop after this time (default: at the end of the broadcast)")
	flags.StringVar(&config.Algorithm, "abr", "", fmt.Sprint("player, one of ", baseline.Names()))
	flags.BoolVar(&config.VerifiesMedia, "verify", false, "check every byte against the synthetic encoder's frames")
	flags.BoolVar(&usesHTTP1, "http1", false, "use HTTP/1.1 instead of HTTP/2")
	flags.StringVar(&authorityPath, "ca-file", "", "certificate authority of https URLs (default: the system's)")
	return command
}

func parsePlaylistURL(argumentName, text string) (*url.URL, error) {
	location, err := url.Parse(text)
	if err != nil || location.Host == "" || location.Scheme != "http" && location.Scheme != "https" {
		return nil, fmt.Errorf("%s is %q, expected http://host:port/live/CHANNEL/index.m3u8", argumentName, text)
	}
	return location, nil
}
