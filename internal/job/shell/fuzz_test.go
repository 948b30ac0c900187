package shell

import (
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzParse requires that no text makes the package panic, and that the inserted checks keep a valid command valid. Nothing is executed.
func FuzzParse(f *testing.F) {
	for _, command := range []string{
		"zcat | grep -c \"$X\" >$(echo f) || true", "f() { return 1; } && g() ( exit 2 ) >&2; f | g &\nkill $!; wait", "trap 'exit 1' EXIT; exec grep a <f",
		"shopt -s extglob\n. ./a; cat <<E\n$(a `b`)\nE\necho ${PIPESTATUS[@]}", "for ((i = $(a); ; )); do case ${b:$(c):1} in a) ! time d;& esac; done",
		"set -x; declare -A a=([b.c]=1); x=$(<f) y=$((1 $op 2)); [[ a =~ b ]] && coproc { jobs; }", "if ./a.sh >p; then while read -r a; do :; done < <(b); fi # c",
	} {
		f.Add(command)
	}
	checkSyntax := func(script string) string {
		messages, _ := exec.Command("bash", "-n", "-c", "--", script).CombinedOutput()
		return string(messages)
	}
	// Before 5.3, bash rejects ${ COMMAND; } only when it expands it.
	functionSubstitution := regexp.MustCompile(`\$\{[\s|]`)
	f.Fuzz(func(t *testing.T, text string) {
		ReadsStdinOnce(text)
		ParseScript(text)
		command, err := Parse(text)
		if err != nil {
			return
		}
		if arguments := command.BashArguments(); len(arguments) == 3 && !functionSubstitution.MatchString(text) && checkSyntax(text) == "" {
			require.Empty(t, checkSyntax(arguments[2]), "%q", text)
		}
	})
}
