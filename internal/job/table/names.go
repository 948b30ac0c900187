package table

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	namePattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]{0,127}$`)
	// specialNames and specialPrefixes cover the variables that bash, the loader, the C library, the sandbox or its
	// inserted checks set or obey.
	specialNames = strings.Fields(`_ auto_resume histchars BASH BASHOPTS BASHPID CDPATH CHILD_MAX COLUMNS COMPREPLY
		COPROC DIRSTACK EMACS ENV EPOCHREALTIME EPOCHSECONDS EUID EXECIGNORE FCEDIT FIGNORE FUNCNAME FUNCNEST GLOBIGNORE
		GLOBSORT GROUPS HISTCMD HISTCONTROL HISTFILE HISTFILESIZE HISTIGNORE HISTSIZE HISTTIMEFORMAT HOME HOSTFILE
		HOSTNAME HOSTTYPE IFS IGNOREEOF INPUTRC INSIDE_EMACS LANG LANGUAGE LINENO LINES MACHTYPE MAIL MAILCHECK MAILPATH
		MAPFILE OLDPWD OPTARG OPTERR OPTIND OSTYPE PATH PIPESTATUS POSIXLY_CORRECT POSIX_PEDANTIC PPID PROMPT_COMMAND
		PROMPT_DIRTRIM PS0 PS1 PS2 PS3 PS4 PWD RANDOM REPLY SECONDS SHELL SHELLOPTS SHLVL SRANDOM TERM TEXTDOMAIN
		TEXTDOMAINDIR TIMEFORMAT TMOUT TMPDIR TZ UID
		GCONV_PATH LOCPATH NLSPATH JAVA_TOOL_OPTIONS OMP_NUM_THREADS USER
		LC_ALL LC_COLLATE LC_CTYPE LC_MESSAGES LC_MONETARY LC_NUMERIC LC_TIME
		COMP_CWORD COMP_KEY COMP_LINE COMP_POINT COMP_TYPE COMP_WORDBREAKS COMP_WORDS`)
	specialPrefixes = strings.Fields("_mb_ BASH_ GLIBC_ LD_ MALLOC_ MOBULA_ READLINE_")
)

// checkName fails unless a task's variable can have name beside those in usedNames.
func checkName(name string, usedNames []string) error {
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
	switch {
	case !namePattern.MatchString(name):
		return fmt.Errorf("%.200q is not a valid name of a variable, which has 1 to 128 letters, digits and "+
			"underscores, and starts with no digit", name)
	case slices.Contains(specialNames, name) || slices.ContainsFunc(specialPrefixes, hasPrefix):
		return fmt.Errorf("the variable %s is special to the sandbox, bash or the loader; use another name", name)
	case slices.Contains(usedNames, name):
		return fmt.Errorf("the variable %s is repeated among the columns, --each and --env", name)
	}
	return nil
}
