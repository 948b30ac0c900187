// Package agent runs tasks on a storage node and commits their results.
package agent

import (
	"log/slog"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/object"
)

// Config configures an Agent.
type Config struct {
	Objects   *object.Service
	Store     *blob.Store
	Sandboxes *sandbox.Manager
	Logger    *slog.Logger
	// Resources are the node's task resources, as in its row of the cluster map.
	Resources Resources
	// Directory holds cached assets and remote inputs, and is emptied at start. It is on the
	// file system of Store and Sandboxes.
	Directory string
}

// Agent runs the tasks that schedulers send to this node.
type Agent struct{}

// New registers the agent's methods.
func New(config Config) (*Agent, error) { return &Agent{}, nil }

// Close ends all tasks.
func (a *Agent) Close() {}
