package api

import "github.com/mobula-store/mobula/api"

// maxShellBodyBytes leaves room for api.MaxShellInputBytes in base64.
const maxShellBodyBytes = 2 * api.MaxShellInputBytes

func (h *handler) openShell(c *call, spec *api.ShellSpec) (*api.ShellReference, error) {
	return h.jobs.OpenShell(c.Context(), c.user, spec)
}

func (h *handler) readShell(c *call) (*api.ShellOutput, error) {
	offset, err := c.parseOffset("offset")
	if err != nil {
		return nil, err
	}
	return h.jobs.ReadShell(c.Context(), c.user, c.PathValue("id"), offset)
}

func (h *handler) writeShell(c *call, input *api.ShellInput) (*api.ShellOffset, error) {
	return h.jobs.WriteShell(c.Context(), c.user, c.PathValue("id"), input)
}

func (h *handler) closeShell(c *call) error {
	return h.jobs.CloseShell(c.Context(), c.user, c.PathValue("id"))
}
