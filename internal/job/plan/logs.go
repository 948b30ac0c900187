package plan

import "github.com/mobula-store/mobula/internal/job/jobpb"

// LogsPrefix starts the keys of all jobs' failure logs in an intermediate bucket. They outlast a job's other hidden objects.
const LogsPrefix = "logs/"

// GetLogRoot returns the prefix of the job's failure logs.
func GetLogRoot(plan *jobpb.Plan) string { return LogsPrefix + GetIntermediateRoot(plan) }
