package agent

import "fmt"

// checkHealth updates what the agent's responses say about the disk of its tasks. Schedulers send a faulty node no tasks.
func (a *Agent) checkHealth() {
	if a.config.Sandboxes == nil {
		return
	}
	var fault string
	if err := a.config.Sandboxes.CheckScratch(); err != nil {
		fault = fmt.Sprintf("node %s takes no tasks: %v", a.self.Name, err)
	}
	a.mutex.Lock()
	wasHealthy := a.fault == ""
	a.fault = fault
	a.mutex.Unlock()
	if wasHealthy && fault != "" {
		a.config.Logger.Warn(fault)
	}
}
