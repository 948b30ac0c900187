package api

// Each repeats every input or row once for each of Values, which is the variable Name. The values are only text.
type Each struct {
	Name   string   `json:"name"`
	Values []string `json:"values"`
}
