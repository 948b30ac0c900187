# The functions that the rewritten command calls. prelude.go drops the comments and joins the lines, so that
# bash's messages keep the user's line numbers: every command here ends in a semicolon. A function calls only earlier ones.
# Each function returns the $? with which it was called. Callers pass "$_" last, which keeps that too.

# All state is in arrays, which set -a does not export. TESTED is a value of position.tested.
#   _mb_off       1 after set +e
#   _mb_tested    by call depth: TESTED of that function call
#   _mb_called    by call depth: a bit for each function that has been entered since the caller cleared it
#   _mb_subshell  by site: TESTED of that subshell
#   _mb_current   the site of this subshell, or 0 in the main shell and after a subshell's regular end; and its BASHPID
#   _mb_entered   1 if the redirections of the compound command that just ended had succeeded
#   _mb_final     1 in this subshell's last pipeline
#   _mb_suspended 1 while _mb_suspend has set -e turned off
#   _mb_status, _mb_statuses  the saved $? and PIPESTATUS
#   _mb_marker    the BASHPID of this shell, the time of its last call with a run marker, and the last time that a marker held
#   _mb_stderr    the descriptor that a run marker copies, at index 0 alone
#   _mb_errors, _mb_value, _mb_text  see addArithmetic
declare -a _mb_off=(0 1) _mb_tested _mb_called _mb_subshell _mb_current=(0) _mb_entered=(0) _mb_final=(0) _mb_suspended=(0) _mb_marker _mb_stderr=(2) _mb_errors=(0) _mb_value _mb_text _mb_status _mb_statuses;

# An image may have any bash. Before version 5 the checks miss failures and change outputs; see journal/image-root.md.
((BASH_VERSINFO >= 5)) || { echo "mobula: bash $BASH_VERSION is older than 5.0, so the command must be a plain pipeline, which may call bash -c or a script" >&2; exit 126; };

# _mb_report KIND [SITE INDEX STATUS NAME] writes a record for Checker.AddRecord. It is short enough to be atomic.
_mb_report() { builtin printf '%s %s %s %s %s %.256s\0' "$1" "$BASHPID" "${2-0}" "${3-0}" "${4-0}" "${5-}" >>@REPORT_PATH@; };

_mb_is_off() { ((_mb_off)) && [[ ! -o errexit ]]; };

# _mb_disable "$_" precedes set +e.
_mb_disable() { local _mb_result=$?; _mb_report disabled; return "$_mb_result"; };

# BASH_COMMAND does not advance in a trap, which follows its own rules.
_mb_is_checked() { ! _mb_is_off && [[ $BASH_COMMAND == *BASH_COMMAND* || ${_mb_is_trap-} ]]; };

# _mb_fail SITE INDEX STATUS [NAME] reports a stage and ends this shell.
_mb_fail() { if _mb_is_checked; then _mb_report failed "$@"; _mb_current=0; builtin exit "$3"; fi; };

# _mb_finish STATUS records that this shell has reached its end, so that STATUS has been checked.
_mb_finish() { _mb_current=0; if ((BASHPID == $$)); then _mb_report finished 0 0 "$1"; fi; };

# A pipe without a reader polls as readable.
_mb_has_no_reader() { [[ -p /dev/stdout ]] && builtin read -t 0 <&1; };

# _mb_check SITE TESTED KINDS [MARKER WORD...]... "$_" checks the pipeline that just ended. KINDS has one stageKind for
# each stage, then "." if only the end of this shell follows. The markers refine a stage's kind: _mb_name by the
# program's name, and _mb_requires, which comes last, by the bit of _mb_called without which the only stage never ran.
# _mb_launcher makes a last stage that launches a grep a program, if its status is none of a grep's.
# _mb_marked takes that bit from the file of addRunMarker. _mb_tested or _mb_discarded comes first if the last stage may be a tested program.
_mb_check() {
  local _mb_result=$? _mb_last=("${PIPESTATUS[@]}") _mb_site=$1 _mb_is_tested=$2 _mb_kinds=${3%.} _mb_end=${3##*[a-z]} _mb_index _mb_kind=() _mb_name=() _mb_stage;
  ((${#_mb_kinds} > 1)) || _mb_last=("$_mb_result");
  _mb_status=$_mb_result; ((_mb_entered)) || _mb_statuses=("${_mb_last[@]}");
  if ((_mb_suspended)); then _mb_suspended=0; builtin set -e; fi;
  case ${4-}:$_mb_is_tested:${_mb_last[-1]} in
    (_mb_tested:*:0) ;;
    (_mb_tested:[13]:*|_mb_discarded:*) _mb_report "${4#_mb_}" 0 "${#_mb_kinds}" "${_mb_last[-1]}" "${_mb_kinds: -1}";;
  esac;
  while (($# > 4)); do
    case $4 in
      (_mb_name=*) _mb_index=${4#*=}; _mb_name[_mb_index]=$5;
        case ${5##*/} in (@SEARCH_PROGRAMS@) _mb_kind[_mb_index]=g;; (@PREDICATES@) _mb_kind[_mb_index]=q;; esac;
        case $5 in (@FUNCTIONS@) if builtin declare -F -- "$5" >/dev/null; then _mb_kind[_mb_index]=c; fi;; esac;;
      (_mb_launcher) ((_mb_last[-1] < 3)) || _mb_kind[${#_mb_kinds}-1]=p;;
      (_mb_marked) if IFS= builtin read -r '_mb_marker[2]' 2>/dev/null <@RUN_MARKER_PATH@"$BASHPID"; then builtin command -p rm -f @RUN_MARKER_PATH@"$BASHPID"; fi;
        [[ ${_mb_marker[2]-} != "${_mb_marker[1]}" ]] || _mb_called[${#BASH_LINENO[@]}]=1;;
      (_mb_requires=*) ((_mb_called[${#BASH_LINENO[@]}] & ${4#*=})) || case ${_mb_kind-$_mb_kinds} in (g) _mb_kind=x;; (*) _mb_kind=p;; esac;;
    esac;
    shift;
  done;
  for ((_mb_index = 0; _mb_index < ${#_mb_kinds}; _mb_index++)); do
    _mb_stage=${_mb_kind[_mb_index]-${_mb_kinds:_mb_index:1}}:${_mb_last[_mb_index]-0};
    case $_mb_stage:$_mb_entered in
      ([!c]:141:?) if _mb_is_checked; then _mb_report sigpipe "$_mb_site"; fi; continue;;
      (?:0:?|g:1:?|c:*|r:*:1|s:?:?|s:??:?|s:1[01]?:?|s:12[0-8]:?|s:2??:?) continue;;
    esac;
    ((_mb_index + 1 < ${#_mb_kinds})) || case $_mb_stage:$_mb_is_tested in
      ([gx]:*|t:12[67]:2) ;;
      (q:1:2|t:*:2|*:[13]) continue;;
    esac;
    _mb_fail "$_mb_site" "$_mb_index" "${_mb_last[_mb_index]}" "${_mb_name[_mb_index]-}";
  done;
  if _mb_is_off; then _mb_report ignored; fi;
  _mb_entered=0;
  if [[ $_mb_end && -o errexit ]] && ((_mb_result)); then _mb_finish "$_mb_result"; fi;
  return "$_mb_result";
};

_mb_save() { local _mb_result=$? _mb_last=("${PIPESTATUS[@]}"); _mb_statuses=("${_mb_last[@]}"); _mb_status=$_mb_result; return "$_mb_result"; };
# _mb_start "$_" precedes a pipeline whose _mb_check has _mb_tested or _mb_discarded, and saves as _mb_save does.
_mb_start() { local _mb_result=$? _mb_last=("${PIPESTATUS[@]}"); _mb_statuses=("${_mb_last[@]}"); _mb_status=$_mb_result; _mb_report started; return "$_mb_result"; };
# _mb_is_negated tells whether the saved $? and PIPESTATUS are those of a ! pipeline.
_mb_is_negated() {
  local _mb_last=${_mb_statuses[*]: -1};
  [[ ! -o pipefail ]] || _mb_last=${_mb_statuses[@]};
  if [[ $_mb_last == *[1-9]* ]]; then ((_mb_status == 0)); else ((_mb_status == 1)); fi;
};
_mb_mark() { local _mb_result=$? _mb_last=("${PIPESTATUS[@]}"); _mb_statuses=("${_mb_last[@]}"); _mb_entered=1; return "$_mb_result"; };
_mb_return() { return "${1-$?}"; };
_mb_exit() { return "${1-$?}"; };

# _mb_clear "$_" precedes a command that sets elements of _mb_text, and saves as _mb_save does.
_mb_clear() { local _mb_result=$? _mb_last=("${PIPESTATUS[@]}"); _mb_statuses=("${_mb_last[@]}"); _mb_status=$_mb_result; _mb_text=(); return "$_mb_result"; };

# _mb_check_arithmetic SITE TESTED "$_" follows a command that counts in _mb_errors, and saves as _mb_save does.
_mb_check_arithmetic() {
  local _mb_result=$? _mb_last=("${PIPESTATUS[@]}");
  _mb_statuses=("${_mb_last[@]}"); _mb_status=$_mb_result;
  if ((_mb_errors)); then _mb_errors=0; (($2 & 1)) || _mb_fail "$1" 0 1; fi;
  return "$_mb_result";
};

# _mb_let SITE TESTED COUNT PARAMETER... EXPRESSION... is let with that check. A subscript may name the caller's COUNT parameters.
_mb_let() {
  local _mb_let_site=$1 _mb_let_tested=$2 _mb_count=$(($# - $3 - 3)) _mb_expression=${*: -1} _mb_value;
  local _mb_expressions=("${@:$3+4}");
  builtin set -- "${@:4:$3}";
  if ((_mb_count)) && builtin let "${_mb_expressions[@]:0:_mb_count-1}" _mb_value=_mb_expression 1; then return "$((!_mb_value))"; fi;
  ((_mb_let_tested & 1)) || _mb_fail "$_mb_let_site" 0 1;
  return 1;
};

# _mb_run WORD... runs a program, and shows that its expansions and redirections have succeeded. It must not trace into the stage's stderr.
_mb_run() {
  {
    case $- in (*x*) local -; builtin set +x;; esac;
    _mb_called[${#BASH_LINENO[@]}]=1; _mb_tested[${#BASH_LINENO[@]}+1]=${_mb_tested[${#BASH_LINENO[@]}]-0};
  } 2>/dev/null;
  "$@";
};

# _mb_suspend NAME... "$_" precedes a shell's last pipeline. Unless it calls a function, set -e would skip only its _mb_check.
_mb_suspend() {
  local _mb_result=$?;
  [[ -o errexit ]] || return "$_mb_result";
  while (($# > 1)); do if builtin declare -F -- "$1" >/dev/null; then return "$_mb_result"; fi; shift; done;
  _mb_suspended=1; builtin set +e;
  return "$_mb_result";
};

# SIGPIPE in a builtin runs the trap too, with the status of the previous command. So does a signal in a new child, before that has reset its traps.
_mb_abort() {
  local _mb_result=$? _mb_is_trap=1;
  if ((_mb_result && _mb_current && _mb_current[1] == BASHPID)) && ((!(_mb_subshell[_mb_current] & 1))); then
    case "$_mb_result: $BASH_COMMAND " in
      (141:*) [[ ! -o errexit ]] || ((_mb_final)) || _mb_has_no_reader;;
      (*' echo '*|*' printf '*|*' pwd '*|*' declare -'[fp]*|*' type '*) _mb_has_no_reader;;
      (*) ((0));;
    esac || _mb_fail "$_mb_current" 0 "$_mb_result";
  fi;
  return "${1-0}";
};

# _mb_enter SITE TESTED "$_" starts a subshell. An exit, an expansion error or set -e skips its _mb_leave, and the parent
# often ignores its status, so a trap reports those. A trap cannot tell them from a signal, so a job that the command may kill has SITE 0.
_mb_enter() {
  local _mb_result=$? _mb_last=("${PIPESTATUS[@]}");
  _mb_statuses=("${_mb_last[@]}"); _mb_status=$_mb_result; _mb_current=("$1" "$BASHPID"); _mb_subshell[$1]=$2; _mb_final=0; _mb_suspended=0;
  _mb_report entered;
  (($1 == 0)) || builtin trap '{ _mb_abort; } 2>/dev/null' EXIT;
  return "$_mb_result";
};

_mb_leave() { local _mb_result=$?; _mb_finish "$_mb_result"; return "$_mb_result"; };
_mb_leave_job() { local _mb_result=$?; _mb_report completed; return "$_mb_result"; };

# _mb_launch WORD... executes a job of kind launchedStage, whose expansions and redirections have succeeded.
_mb_launch() { { builtin set +x; } 2>/dev/null; _mb_report completed; builtin exec "$@"; };

# _mb_replaced ends this shell as exec would have, after the program has run in a subshell.
_mb_replaced() { local _mb_result=$?; _mb_finish "$_mb_result"; builtin trap - EXIT; builtin exit "$_mb_result"; };

# _mb_revoke [WORD...] withdraws the record of _mb_finish before an exit in a trap, which may have the same status.
_mb_revoke() { local _mb_result=$?; _mb_finish 0; "$@"; return "$_mb_result"; };

# _mb_add_job SITE KIND "$_" follows the start of a background job that the command may kill.
_mb_add_job() {
  local _mb_last=("${PIPESTATUS[@]}");
  _mb_statuses=("${_mb_last[@]}"); _mb_status=0;
  _mb_report job "$1" "$!" 0 "$2";
  if _mb_is_off; then _mb_report ignored; fi;
};

# _mb_wait TESTED wait ARGUMENT... is wait. A command that tests it tests the jobs that it names, and after set +e all jobs.
_mb_wait() {
  local _mb_pid _mb_result=0 _mb_is_tested=$1;
  shift 2;
  builtin wait "$@" || _mb_result=$?;
  if _mb_is_off; then _mb_report waited; fi;
  ((!(_mb_is_tested & 1))) || for _mb_pid; do
    case $_mb_pid in (''|0|*[!0-9]*) ;; (*) _mb_report waited 0 "$_mb_pid";; esac;
  done;
  return "$_mb_result";
};

# _mb_chain COMMAND "$_" follows a trap command, and in a subshell puts COMMAND before the action for EXIT.
_mb_chain() {
  local _mb_result=$? _mb_before=$1 _mb_action;
  if ((_mb_current)); then
    _mb_action=$(builtin trap -p EXIT); builtin eval "builtin set -- ${_mb_action#trap -- } ''";
    (($# == 3)) || builtin set -- '';
    if [[ $1 != *_mb_abort* ]]; then builtin trap -- "$_mb_before$1" EXIT; fi;
  fi;
  return "$_mb_result";
};
