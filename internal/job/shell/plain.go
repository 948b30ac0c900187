package shell

// IsPlainPipeline reports whether the command is one pipeline of programs with literal names, which can start without bash.
func (c *Command) IsPlainPipeline() bool { return c.pipeline != nil }
