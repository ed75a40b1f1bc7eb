// Command ci runs a test suite from the root of the repository. .ci/run and .ci/extended call it.
//
//	ci [-extended] [-list] [PATTERN...]
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"vaselka/internal/lab/ci/jobs"
	"vaselka/internal/lab/ci/suite"
	"vaselka/internal/lab/experiment/affinity"
)

const durationsName = "durations.json"

var (
	isExtended = flag.Bool("extended", false, "run the extended suite instead of the merge gate")
	isListing  = flag.Bool("list", false, "print the names of the selected jobs, and run nothing")
)

func main() {
	flag.Parse()
	if err := runSuite(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "ci:", err)
		os.Exit(1)
	}
}

func runSuite(patterns []string) error {
	startTime := time.Now()
	root, err := os.Getwd()
	if err != nil {
		return err
	}
	binaryDirectory, err := os.MkdirTemp("", "vaselka-ci-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(binaryDirectory)
	config := suite.Config{
		Root: root, BinaryDirectory: binaryDirectory,
		LogDirectory: filepath.Join(root, ".ci", "logs", fmt.Sprint(startTime.Format("20060102-150405-"), os.Getpid())),
	}
	listJobs := config.ListGate
	if *isExtended {
		listJobs = config.ListExtended
	}
	selected, err := listJobs()
	if err != nil {
		return err
	}
	if selected, err = selected.Select(patterns); err != nil {
		return err
	}
	if *isListing {
		for _, job := range selected.Checks {
			fmt.Println(job.Name)
		}
		return nil
	}
	return runJobs(selected, config.LogDirectory, startTime)
}

func runJobs(selected suite.Suite, logDirectory string, startTime time.Time) error {
	durations, err := suite.ReadDurations(filepath.Join(".ci", durationsName))
	if err != nil {
		return err
	}
	durations.Apply(selected.Checks)
	cores, err := affinity.ListAllowedCores()
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	fmt.Printf("==> %d jobs on %d cores, with logs in %s\n", len(selected.Checks), len(cores), logDirectory)

	runner := jobs.Runner{Cores: cores, LogDirectory: logDirectory, Progress: os.Stdout}
	results, checkResults := runner.Run(ctx, selected.Preparations), jobs.ListAsNotStarted(selected.Checks)
	if jobs.HaveAllPassed(results) {
		checkResults = runner.Run(ctx, selected.Checks)
	}
	results = append(results, checkResults...)
	jobs.WriteSummary(os.Stdout, results)
	fmt.Printf("==> %.0f s in all, with logs in %s\n", time.Since(startTime).Seconds(), logDirectory)

	durations.Update(checkResults)
	err = durations.Write(filepath.Join(logDirectory, durationsName))
	if !jobs.HaveAllPassed(results) {
		err = errors.Join(errors.New("not every job passed"), err)
	}
	return err
}
