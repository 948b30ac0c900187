package s3

import "time"

// SetKeepAliveDelay replaces defaultKeepAliveDelay.
func (h *Handler) SetKeepAliveDelay(delay time.Duration) { h.keepAliveDelay = delay }
