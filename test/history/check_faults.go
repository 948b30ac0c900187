package history

import (
	"fmt"
	"slices"
	"time"

	"github.com/mobula-store/mobula/api"
)

const (
	// refusalDelay is the time from a cut until the minority refuses, and until the majority serves every read.
	refusalDelay = 5 * time.Second
	maxReplyTime = 10 * time.Second
	// minCoverageCount is the least number of successes of each kind and through each gateway.
	minCoverageCount = 3
	// minForeignReadCount is the least number of reads of a value that was written through the other site.
	minForeignReadCount = 100
)

func (c *checker) checkFaults(withTiming bool) {
	for _, fault := range c.Faults {
		if fault.Stall != "" {
			c.reportViolation(CheckAvailability, "%s at %.1f s: %s", fault.Description, fault.Start.Seconds(), fault.Stall)
		}
		refusalCount := 0
		for index := range c.Operations {
			if o := &c.Operations[index]; o.Call >= fault.Start && o.Return <= fault.End {
				site, isLate := c.Gateways[o.Gateway].Site, o.Call >= fault.Start+refusalDelay
				mustServe := o.isRead() && slices.Contains(fault.ReadSites, site) && (isLate || !fault.SeparatesDataSites) || o.isWrite() && slices.Contains(fault.WriteSites, site)
				switch {
				case site == fault.MinoritySite && isLate && o.isAnswered():
					c.reportViolation(CheckMinority, "%s at %.1f s: %s", fault.Description, fault.Start.Seconds(), c.formatOperation(o))
				case site == fault.MinoritySite && isLate:
					refusalCount++
				case fault.SeparatesDataSites && o.isWrite() && o.Outcome == Succeeded:
					c.reportViolation(CheckTwoSites, "%s at %.1f s: %s", fault.Description, fault.Start.Seconds(), c.formatOperation(o))
				case withTiming && mustServe && !o.isAnswered() && !o.IsAbandoned && !slices.Contains(fault.StoppedGateways, o.Gateway):
					c.reportViolation(CheckTiming, "a request failed during %s at %.1f s: %s", fault.Description, fault.Start.Seconds(), c.formatOperation(o))
				}
			}
		}
		if fault.MinoritySite != "" && refusalCount == 0 {
			c.reportViolation(CheckCoverage, "%s at %.1f s: no request of the minority lay between %v after the cut and its end", fault.Description, fault.Start.Seconds(), refusalDelay)
		}
		for _, job := range c.Jobs {
			if fault.SeparatesDataSites && job.Call >= fault.Start && job.Ended <= fault.End && len(job.Listing) > 0 {
				c.reportViolation(CheckTwoSites, "%s at %.1f s: job %s committed outputs", fault.Description, fault.Start.Seconds(), job.ID)
			}
		}
	}
	for index := 0; withTiming && index < len(c.Operations); index++ {
		o := &c.Operations[index]
		explainsFailure := func(fault Fault) bool {
			return o.Call <= fault.Recovered && o.Return >= fault.Begin && slices.Contains(fault.StoppedGateways, o.Gateway)
		}
		if o.isLateFailure() && !slices.ContainsFunc(c.Faults, explainsFailure) {
			c.reportViolation(CheckTiming, "no answer within %v: %s", maxReplyTime, c.formatOperation(o))
		}
	}
}

// isLateFailure exempts the requests whose duration may grow with their size or their attempts.
func (o *Operation) isLateFailure() bool {
	return o.Outcome == Unknown && !o.IsResent && o.Return-o.Call > maxReplyTime && !slices.Contains([]Kind{PutStreamed, UploadStep, Complete, Copy, Shell}, o.Kind)
}

// HasCoverage reports whether the traffic so far is enough for a result.
func (r *Recorder) HasCoverage(withJobs bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.history.findCoverageGaps(withJobs)) == 0
}

// findCoverageGaps names the traffic without which the other checks would pass vacuously.
func (h *History) findCoverageGaps(withJobs bool) (gaps []string) {
	requireCount := func(count, minimum int, subject string) {
		if count < minimum {
			gaps = append(gaps, fmt.Sprintf("%d %s, expected at least %d", count, subject, minimum))
		}
	}
	kindCounts, writeCounts, readCounts := map[Kind]int{}, map[int]int{}, map[int]int{}
	writerSites, foreignReadCount, resentCount := map[ValueID]string{}, 0, 0
	for index := range h.Operations {
		o := &h.Operations[index]
		if o.Outcome != Succeeded || o.Pass != "" {
			continue
		}
		if o.IsResent {
			resentCount++
			continue
		}
		kindCounts[o.Kind]++
		if site := h.Gateways[o.Gateway].Site; o.isWrite() {
			writeCounts[o.Gateway]++
			writerSites[o.Value] = site
		} else if o.isRead() {
			readCounts[o.Gateway]++
			if writer := writerSites[o.Value]; o.Value != Absent && writer != "" && writer != site {
				foreignReadCount++
			}
		}
	}
	for _, kind := range slices.Concat(writeKinds, readKinds) {
		requireCount(kindCounts[kind], minCoverageCount, "successes of "+string(kind))
	}
	for index, gateway := range h.Gateways {
		requireCount(min(writeCounts[index], readCounts[index]), minCoverageCount, "writes or reads through "+gateway.URL)
	}
	requireCount(resentCount, writesPerResentKey, "successes of resending clients")
	requireCount(foreignReadCount, minForeignReadCount, "reads of the other site's writes")
	for _, shape := range jobShapes {
		count := 0
		for _, job := range h.Jobs {
			if job.Error == "" && job.Status.SucceededCount > 1 && slices.Equal[[]api.Phase](job.Spec.Phases, shape) {
				count++
			}
		}
		if withJobs {
			requireCount(count, 1, fmt.Sprintf("ended %s jobs with %d reducers", shape[0].Type, shape[len(shape)-1].ReducerCount))
		}
	}
	if withJobs && !slices.ContainsFunc(h.QueuedJobs, (*QueuedJob).hasSucceeded) {
		requireCount(0, 1, "succeeded jobs that were queued")
	}
	// Only real tasks have images and shells.
	if slices.ContainsFunc(h.Jobs, func(job *Job) bool { return job.Spec.Image != "" }) {
		requireCount(kindCounts[Shell], 1, "successes of "+string(Shell))
		if !slices.ContainsFunc(h.Jobs, func(job *Job) bool { return job.hasReusedResult() && job.Spec.Image != "" }) {
			requireCount(0, 1, "ended jobs with a reused result in an image")
		}
	}
	for subject, isMatch := range map[string]func(*Job) bool{
		"ended jobs with published files": func(job *Job) bool { return len(job.Published) > 0 },
		"ended jobs with a split input":   func(job *Job) bool { return job.Spec.SplitBytes > 0 && job.Error == "" },
		"ended jobs with a reused result on the host, whose programs must not change during the run": func(job *Job) bool {
			return job.hasReusedResult() && job.Spec.Image == ""
		},
		"ended jobs with a group of rows": (*Job).hasGroupOutput,
	} {
		if withJobs && !slices.ContainsFunc(h.Jobs, isMatch) {
			requireCount(0, 1, subject)
		}
	}
	return gaps
}
