# The functions that the rewritten command calls. prelude.go drops the comments and joins the lines, so that
# bash's messages keep the user's line numbers: every command here ends in a semicolon. A function calls only earlier ones.
# Each function returns the $? with which it was called. Callers pass "$_" last, which keeps that too.

# All state is in arrays, which set -a does not export.
#   _mb_off       1 after set +e
#   _mb_tested    by call depth: whether the command tests that function call's status
#   _mb_subshell  by site: whether the command tests that subshell's status
#   _mb_current   the site of this subshell, or 0 in the main shell and after a subshell's regular end
#   _mb_entered   1 if the redirections of the compound command that just ended had succeeded
#   _mb_status, _mb_statuses  the saved $? and PIPESTATUS
#   _mb_jobs      by PID: the site and kind of a background program that runs without a subshell
declare -a _mb_off=(0 1) _mb_tested _mb_subshell _mb_current=(0) _mb_entered=(0) _mb_jobs _mb_status _mb_statuses;

# _mb_report SITE INDEX STATUS NAME appends a record for Command.Judge.
_mb_report() { builtin printf '%s %s %s %s\0' "$1" "$2" "$3" "${4-}" >>@REPORT_PATH@; };

# _mb_fail reports a stage and ends this shell. BASH_COMMAND does not advance in a trap, which follows its own rules.
_mb_fail() {
  if ((!_mb_off)) && [[ $BASH_COMMAND == *BASH_COMMAND* || ${_mb_is_trap-} ]]; then
    _mb_report "$@"; _mb_current=0; builtin exit "$3";
  fi;
};

# _mb_finish STATUS records that this shell has reached its end, so that STATUS has been judged.
_mb_finish() { _mb_current=0; if ((BASHPID == $$)); then _mb_report 0 0 "$1"; fi; };

# _mb_judge SITE TESTED KINDS [MARKER WORD...]... "$_" judges the pipeline that just ended. KINDS has one stageKind for
# each stage, then "." if only the end of this shell follows. A marker's first WORD refines the kind of its stage.
_mb_judge() {
  local _mb_result=$? _mb_last=("${PIPESTATUS[@]}") _mb_site=$1 _mb_is_tested=$2 _mb_kinds=${3%.} _mb_end=${3##*[a-z]} _mb_index _mb_kind=() _mb_name=();
  ((${#_mb_kinds} > 1)) || _mb_last=("$_mb_result");
  _mb_statuses=("${_mb_last[@]}");
  while (($# > 4)); do
    case $4 in
      (_mb_name=*) _mb_index=${4#*=}; _mb_name[_mb_index]=$5;
        case $5 in
          (@FUNCTIONS@) if builtin declare -F -- "$5" >/dev/null; then _mb_kind[_mb_index]=c; fi;;
          (*) case ${5##*/} in (@SEARCH_PROGRAMS@) _mb_kind[_mb_index]=g;; esac;;
        esac;;
      (_mb_read=*) [[ -r $5 ]] || _mb_kind[${4#*=}]=p;;
      (_mb_write=*) [[ -w $5 && ! -d $5 ]] || _mb_kind[${4#*=}]=p;;
    esac;
    shift;
  done;
  for ((_mb_index = 0; _mb_index < ${#_mb_kinds}; _mb_index++)); do
    case ${_mb_kind[_mb_index]-${_mb_kinds:_mb_index:1}}:${_mb_last[_mb_index]-0}:$_mb_entered in
      (?:0:?|?:141:?|g:1:?|c:*|r:*:1|s:?:?|s:??:?|s:1[01]?:?|s:12[0-8]:?|s:2??:?) continue;;
    esac;
    if ((_mb_is_tested)) && { ((_mb_index + 1 == ${#_mb_kinds})) || [[ -o pipefail ]]; }; then continue; fi;
    _mb_fail "$_mb_site" "$_mb_index" "${_mb_last[_mb_index]}" "${_mb_name[_mb_index]-}";
  done;
  _mb_entered=0;
  if [[ $_mb_end && -o errexit ]] && ((_mb_result)); then _mb_finish "$_mb_result"; fi;
  return "$_mb_result";
};

_mb_mark() { local _mb_result=$?; _mb_entered=1; return "$_mb_result"; };
_mb_return() { return "${1-$?}"; };
_mb_exit() { return "${1-$?}"; };

# SIGPIPE in a builtin runs the trap too, with the status of the previous command. A pipe without a reader polls as readable.
_mb_abort() {
  local _mb_result=$? _mb_is_trap=1;
  if ((_mb_result && _mb_result != 141 && _mb_current && !_mb_off)) && ((!_mb_subshell[_mb_current])); then
    if ! { [[ $BASH_COMMAND == echo* || $BASH_COMMAND == printf* ]] && [[ -p /dev/stdout ]] && builtin read -t 0 <&1; }; then
      _mb_fail "$_mb_current" 0 "$_mb_result";
    fi;
  fi;
  return "${1-0}";
};

# _mb_enter SITE TESTED NEEDS_PIPEFAIL "$_" starts a subshell. An exit, an expansion error or set -e skips its
# _mb_leave, and the parent often ignores its status, so a trap reports those.
_mb_enter() {
  local _mb_result=$? _mb_last=("${PIPESTATUS[@]}");
  _mb_statuses=("${_mb_last[@]}"); _mb_status=$_mb_result; _mb_current=$1; _mb_subshell[$1]=$2;
  if (($3)) && [[ ! -o pipefail ]]; then _mb_subshell[$1]=0; fi;
  builtin trap '{ _mb_abort; } 2>/dev/null' EXIT;
  return "$_mb_result";
};

# _mb_replaced ends this shell as exec would have, after the program has run in a subshell.
_mb_replaced() { local _mb_result=$?; _mb_finish "$_mb_result"; builtin trap - EXIT; builtin exit "$_mb_result"; };

_mb_leave() { local _mb_result=$?; _mb_finish "$_mb_result"; return "$_mb_result"; };

# _mb_reap judges the background programs that run without a subshell: all, or with an argument only those that have ended.
# The command may have killed them itself, so every signal passes.
_mb_reap() {
  local _mb_pid _mb_status;
  for _mb_pid in "${!_mb_jobs[@]}"; do
    if (($#)) && builtin kill -0 "$_mb_pid" 2>/dev/null; then continue; fi;
    builtin wait "$_mb_pid" 2>/dev/null && _mb_status=0 || _mb_status=$?;
    case ${_mb_jobs[_mb_pid]%% *}:$_mb_status in
      (?:0|g:1|?:12[79]|?:1[3-9]?) ;;
      (*) _mb_fail "${_mb_jobs[_mb_pid]#* }" 0 "$_mb_status";;
    esac;
    builtin unset "_mb_jobs[$_mb_pid]";
  done;
};
_mb_wait() {
  local _mb_pid;
  (($#)) || _mb_reap;
  for _mb_pid; do
    case $_mb_pid in (-n) _mb_jobs=();; (''|*[!0-9]*) ;; (*) builtin unset "_mb_jobs[$_mb_pid]";; esac;
  done;
  builtin wait "$@";
};
_mb_end() { local _mb_result=$?; _mb_reap ended; return "$_mb_result"; };
