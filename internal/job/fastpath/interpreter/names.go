package interpreter

import "mvdan.cc/sh/v3/syntax"

// IsPlainName reports whether a variable of this name means nothing to bash, the prelude and the dynamic linker.
func IsPlainName(name string) bool { return syntax.ValidName(name) && !isSpecialName(name) }
