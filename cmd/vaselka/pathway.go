package main

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"vaselka/internal/control/admin"
)

func newPathwayCommand() *cobra.Command {
	command, options := newAdminGroup("pathway", "Divide viewers between the cluster's edges and CDNs")
	set := adminCall[admin.PathwayList]{
		use: "set NAME=WEIGHT...", summary: `Change weights; 0 moves a CDN's viewers away, and "default" removes a weight`, arguments: cobra.MinimumNArgs(1),
		call: func(ctx context.Context, client *admin.Client, arguments []string) (admin.PathwayList, error) {
			patch := admin.PathwayPatch{Weights: map[string]int{}}
			for _, argument := range arguments {
				name, text, _ := strings.Cut(argument, "=")
				if _, isRepeated := patch.Weights[name]; isRepeated {
					return admin.PathwayList{}, fmt.Errorf("the pathway %q has two weights, expected one", name)
				}
				weight, err := strconv.Atoi(text)
				if patch.Weights[name] = weight; text == "default" {
					patch.Weights[name] = admin.DefaultWeight
				} else if err != nil || weight < 0 {
					return admin.PathwayList{}, fmt.Errorf("the argument is %q, expected NAME=WEIGHT with a whole number, such as edges=20", argument)
				}
			}
			return client.UpdatePathways(ctx, patch)
		},
		print: printPathways,
	}.buildCommand(options)
	set.Example = "  vaselka pathway set edges=20 cloudfront=80 fastly=0"
	command.AddCommand(adminCall[admin.PathwayList]{
		use: "list", summary: "List the pathways with their weights", arguments: cobra.NoArgs,
		call: func(ctx context.Context, client *admin.Client, _ []string) (admin.PathwayList, error) {
			return client.ListPathways(ctx)
		},
		print: printPathways,
	}.buildCommand(options), set)
	return command
}

func printPathways(output io.Writer, list admin.PathwayList) {
	fmt.Fprintln(output, "NAME\tWEIGHT\tROUTERS")
	for _, pathway := range list.Pathways {
		fmt.Fprintf(output, "%s\t%d\t%d\n", pathway.Name, pathway.Weight, pathway.RouterCount)
	}
}
