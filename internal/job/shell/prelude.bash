# The functions that the rewritten command calls. prelude.go drops the comments and joins the lines, so that
# bash's messages keep the user's line numbers: every command here ends in a semicolon. A function calls only earlier ones.
# Each function returns the $? with which it was called. Callers pass "$_" last, which keeps that too.

# All state is in arrays, which set -a does not export. TESTED is a value of position.tested.
#   _mb_off       1 after set +e
#   _mb_tested    by call depth: TESTED of that function call
#   _mb_called    by call depth: a bit for each function that has been entered since the caller cleared it
#   _mb_start     by site: the time in microseconds at which that pipeline last started
#   _mb_subshell  by site: TESTED of that subshell
#   _mb_current   the site of this subshell, or 0 in the main shell and after a subshell's regular end
#   _mb_entered   1 if the redirections of the compound command that just ended had succeeded
#   _mb_final     1 in this subshell's last pipeline
#   _mb_suspended 1 while _mb_suspend has set -e turned off
#   _mb_status, _mb_statuses  the saved $? and PIPESTATUS
#   _mb_marker    the BASHPID of this shell, the time of its last call with a run marker, and the last time that a marker held
#   _mb_stderr    the descriptor that a run marker copies, at index 0 alone
#   _mb_jobs      by PID: the kind and site of a background job that the command may kill
declare -a _mb_off=(0 1) _mb_tested _mb_called _mb_start _mb_subshell _mb_current=(0) _mb_entered=(0) _mb_final=(0) _mb_suspended=(0) _mb_marker _mb_stderr=(2) _mb_jobs _mb_status _mb_statuses;

# _mb_report SITE INDEX STATUS NAME appends a record for Command.Judge.
_mb_report() { builtin printf '%s %s %s %s\0' "$1" "$2" "$3" "${4-}" >>@REPORT_PATH@; };

_mb_is_off() { ((_mb_off)) && [[ ! -o errexit ]]; };

# _mb_excuse PID TIME appends a record for FindDamage.
_mb_excuse() {
  local IFS=' ' _mb_record=tested;
  if _mb_is_off; then _mb_record=ignored; fi;
  [[ ! -e @DAMAGE_PATH@ ]] || builtin printf '%s %s %s %s\0' "$_mb_record" "$2" "$1" "${!_mb_jobs[*]}" >>@DAMAGE_PATH@;
};

# _mb_fail reports a stage and ends this shell. BASH_COMMAND does not advance in a trap, which follows its own rules.
_mb_fail() {
  if ! _mb_is_off && [[ $BASH_COMMAND == *BASH_COMMAND* || ${_mb_is_trap-} ]]; then
    _mb_report "$@"; _mb_current=0; builtin exit "$3";
  fi;
};

# _mb_finish STATUS records that this shell has reached its end, so that STATUS has been judged.
_mb_finish() { _mb_current=0; if ((BASHPID == $$)); then _mb_report 0 0 "$1"; fi; };

# _mb_has_no_reader [DESCRIPTOR] tests stdout by default. A pipe without a reader polls as readable.
_mb_has_no_reader() { [[ -p /dev/fd/${1-1} ]] && builtin read -t 0 <&"${1-1}"; };

# _mb_wait_for_reader gives a later stage 1 s to stop reading. Then it needs nothing of what a script has left unwritten.
_mb_wait_for_reader() {
  local _mb_attempt;
  [[ -p /dev/stdout && ! /dev/stdout -ef /proc/$$/fd/1 ]] || return;
  for ((_mb_attempt = 0; _mb_attempt < 50; _mb_attempt++)); do builtin command -p sleep 0.02; if _mb_has_no_reader; then return 0; fi; done;
  return 1;
};

# _mb_is_binary NAME succeeds for an ELF program that is neither a shell nor a wrapper of other programs.
_mb_is_binary() {
  local _mb_magic;
  case ${1##*/} in (@SCRIPT_RUNNERS@) return 1;; esac;
  IFS= builtin read -r -n 4 _mb_magic 2>/dev/null <"$(builtin type -P -- "$1")" && [[ $_mb_magic == $'\x7fELF' ]];
};

# _mb_judge SITE TESTED KINDS [MARKER WORD...]... "$_" judges the pipeline that just ended. KINDS has one stageKind for
# each stage, then "." if only the end of this shell follows. The markers refine a stage's kind: _mb_name by the
# program's name, _mb_output by its stdout, _mb_binary by its file, and _mb_requires, which comes last, by the bit of _mb_called without which the only stage never ran.
# _mb_marked takes that bit from the file of addRunMarker. _mb_library, which comes first and has the last stage's name for foreignPrelude, records a tested failure for FindLibraryDamage.
_mb_judge() {
  local _mb_result=$? _mb_last=("${PIPESTATUS[@]}") _mb_site=$1 _mb_is_tested=$2 _mb_kinds=${3%.} _mb_end=${3##*[a-z]} _mb_index _mb_kind=() _mb_name=() _mb_stage _mb_first=${4-};
  ((${#_mb_kinds} > 1)) || _mb_last=("$_mb_result");
  _mb_status=$_mb_result; ((_mb_entered)) || _mb_statuses=("${_mb_last[@]}");
  if ((_mb_suspended)); then _mb_suspended=0; builtin set -e; fi;
  while (($# > 4)); do
    case $4 in
      (_mb_name=*) _mb_index=${4#*=}; _mb_name[_mb_index]=$5;
        case ${5##*/} in (@SEARCH_PROGRAMS@) _mb_kind[_mb_index]=g;; (@PREDICATES@) _mb_kind[_mb_index]=q;; (@DECOMPRESSORS@) _mb_kind[_mb_index]=d;; esac;
        case $5 in (@FUNCTIONS@) if builtin declare -F -- "$5" >/dev/null; then _mb_kind[_mb_index]=c; fi;; esac;;
      (_mb_output=*) _mb_index=${4#*=};
        if [[ ${_mb_last[_mb_index]} == 141 ]] && case $5 in
          (/dev/stdout) _mb_has_no_reader;; (/dev/stderr) _mb_has_no_reader 2;; (/dev/fd/*) _mb_has_no_reader "${5##*/}";; (*) [[ -p $5 ]];;
        esac; then _mb_kind[_mb_index]=p; fi;;
      (_mb_binary=*) _mb_index=${4#*=}; if [[ ${_mb_last[_mb_index]} == 141 ]] && _mb_is_binary "$5"; then _mb_kind[_mb_index]=p; fi;;
      (_mb_marked) if IFS= builtin read -r '_mb_marker[2]' 2>/dev/null <@RUN_MARKER_PATH@"$BASHPID"; then builtin command -p rm -f @RUN_MARKER_PATH@"$BASHPID"; fi;
        [[ ${_mb_marker[2]-} != "${_mb_marker[1]}" ]] || _mb_called[${#BASH_LINENO[@]}]=1;;
      (_mb_requires=*) ((_mb_called[${#BASH_LINENO[@]}] & ${4#*=})) || case ${_mb_kind-$_mb_kinds} in (g) _mb_kind=x;; (*) _mb_kind=p;; esac;;
    esac;
    shift;
  done;
  case $_mb_first:$_mb_is_tested:${_mb_kind[${#_mb_kinds}-1]-}:${_mb_last[-1]} in
    (*:0|*:12[67]|*:141|*:[cgq]:*) ;;
    (_mb_library:[13]:*) [[ -e @CHECK_MARKER_PATH@ ]] || builtin true >>@CHECK_MARKER_PATH@;;
  esac;
  for ((_mb_index = 0; _mb_index < ${#_mb_kinds}; _mb_index++)); do
    _mb_stage=${_mb_kind[_mb_index]-${_mb_kinds:_mb_index:1}}:${_mb_last[_mb_index]-0};
    case $_mb_stage:$_mb_entered in
      ([hi]:141:?) if _mb_has_no_reader; then continue; fi;;
      (?:0:?|?:141:?|g:1:?|[ci]:*|r:*:1|s:?:?|s:??:?|s:1[01]?:?|s:12[0-8]:?|s:2??:?) continue;;
    esac;
    ((_mb_index + 1 < ${#_mb_kinds})) || case $_mb_stage:$_mb_is_tested in
      ([gx]:*|t:12[67]:2) ;;
      (q:1:2|t:*:2|[!d]:1:[13]|[!d]:12[34]:[13]) continue;;
      (*:[13]) [[ ! ${_mb_start[_mb_site]-} ]] || _mb_excuse "$BASHPID" "${_mb_start[_mb_site]}"; continue;;
    esac;
    if [[ $_mb_stage == [hi]:141 ]] && ! _mb_is_off && _mb_wait_for_reader; then continue; fi;
    _mb_fail "$_mb_site" "$_mb_index" "${_mb_last[_mb_index]}" "${_mb_name[_mb_index]-}";
  done;
  if _mb_is_off && [[ ${_mb_start[_mb_site]-} ]]; then _mb_excuse "$BASHPID" "${_mb_start[_mb_site]}"; fi;
  _mb_entered=0;
  if [[ $_mb_end && -o errexit ]] && ((_mb_result)); then _mb_finish "$_mb_result"; fi;
  return "$_mb_result";
};

_mb_save() { local _mb_result=$? _mb_last=("${PIPESTATUS[@]}"); _mb_statuses=("${_mb_last[@]}"); _mb_status=$_mb_result; return "$_mb_result"; };
# _mb_is_negated tells whether the saved $? and PIPESTATUS are those of a ! pipeline.
_mb_is_negated() {
  local _mb_last=${_mb_statuses[*]: -1};
  [[ ! -o pipefail ]] || _mb_last=${_mb_statuses[@]};
  if [[ $_mb_last == *[1-9]* ]]; then ((_mb_status == 0)); else ((_mb_status == 1)); fi;
};
_mb_mark() { local _mb_result=$? _mb_last=("${PIPESTATUS[@]}"); _mb_statuses=("${_mb_last[@]}"); _mb_entered=1; return "$_mb_result"; };
_mb_return() { return "${1-$?}"; };
_mb_exit() { return "${1-$?}"; };

# _mb_run WORD... runs a program, and shows that its expansions and redirections have succeeded. It must not trace into the stage's stderr.
_mb_run() {
  {
    case $- in (*x*) local -; builtin set +x;; esac;
    _mb_called[${#BASH_LINENO[@]}]=1; _mb_tested[${#BASH_LINENO[@]}+1]=${_mb_tested[${#BASH_LINENO[@]}]-0};
  } 2>/dev/null;
  "$@";
};

# _mb_suspend NAME... "$_" precedes a shell's last pipeline. Unless it calls a function, set -e would skip only its _mb_judge.
_mb_suspend() {
  local _mb_result=$?;
  [[ -o errexit ]] || return "$_mb_result";
  while (($# > 1)); do if builtin declare -F -- "$1" >/dev/null; then return "$_mb_result"; fi; shift; done;
  _mb_suspended=1; builtin set +e;
  return "$_mb_result";
};

# SIGPIPE in a builtin runs the trap too, with the status of the previous command.
_mb_abort() {
  local _mb_result=$? _mb_is_trap=1;
  if ((_mb_result && _mb_current)) && ((!(_mb_subshell[_mb_current] & 1))); then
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
# The process name tells monitor.bash that no outer shell tests this one's programs.
_mb_enter() {
  local _mb_result=$? _mb_last=("${PIPESTATUS[@]}");
  _mb_statuses=("${_mb_last[@]}"); _mb_status=$_mb_result; _mb_current=$1; _mb_subshell[$1]=$2; _mb_final=0; _mb_suspended=0; _mb_jobs=();
  builtin printf "bash-$BASHPID" 2>/dev/null >|/proc/self/comm || ((1));
  (($1 == 0)) || builtin trap '{ _mb_abort; } 2>/dev/null' EXIT;
  return "$_mb_result";
};

_mb_leave() { local _mb_result=$?; _mb_finish "$_mb_result"; return "$_mb_result"; };
_mb_leave_job() { local _mb_result=$?; _mb_report @JOB_END_SITE@ "$BASHPID" "$_mb_result"; return "$_mb_result"; };

# _mb_launch WORD... executes a job of kind launchedStage, whose expansions and redirections have succeeded.
_mb_launch() { { builtin set +x; } 2>/dev/null; _mb_report @JOB_END_SITE@ "$BASHPID" 1; builtin exec "$@"; };

# _mb_replaced ends this shell as exec would have, after the program has run in a subshell.
_mb_replaced() { local _mb_result=$?; _mb_finish "$_mb_result"; builtin trap - EXIT; builtin exit "$_mb_result"; };

# _mb_revoke [WORD...] withdraws the record of _mb_finish before an exit in a trap, which may have the same status.
_mb_revoke() { local _mb_result=$?; _mb_finish 0; "$@"; return "$_mb_result"; };

# _mb_reap judges the jobs of _mb_jobs: all, or with an argument only those that have ended. The others are left to Command.Judge.
# The command may have killed them itself, so every signal passes.
_mb_reap() {
  local _mb_pid _mb_status _mb_job _mb_is_trap=1;
  for _mb_pid in "${!_mb_jobs[@]}"; do
    _mb_job=${_mb_jobs[_mb_pid]};
    if (($#)) && builtin kill -0 "$_mb_pid" 2>/dev/null; then
      if _mb_is_off; then _mb_excuse "$_mb_pid" 0; else _mb_report @JOB_SITE@ "$_mb_pid" "${_mb_job#* }" "${_mb_job%% *}"; fi;
      continue;
    fi;
    builtin wait "$_mb_pid" 2>|@WAIT_ERROR_PATH@ && _mb_status=0 || _mb_status=$?;
    if _mb_is_off; then _mb_excuse "$_mb_pid" 0; _mb_status=0; elif [[ -s @WAIT_ERROR_PATH@ ]] && ((_mb_status == 127)); then _mb_status=0; fi;
    case ${_mb_job%% *}:$_mb_status in
      (h:141) _mb_has_no_reader || _mb_fail "${_mb_job#* }" 0 "$_mb_status";;
      (?:0|g:1|?:129|?:1[3-9]?) ;;
      ([ls]:*) _mb_report @JOB_SITE@ "$_mb_pid" "${_mb_job#* }" "${_mb_job%% *}"; _mb_report @JOB_STATUS_SITE@ "$_mb_pid" "$_mb_status";;
      (*) _mb_fail "${_mb_job#* }" 0 "$_mb_status";;
    esac;
    builtin unset "_mb_jobs[$_mb_pid]";
  done;
};

# _mb_wait TESTED wait ARGUMENT... is wait. A command that tests it tests the jobs that it names, other than greps.
_mb_wait() {
  local _mb_pid _mb_result=0 _mb_is_tested=$1;
  shift 2;
  (($#)) || _mb_reap;
  builtin wait "$@" || _mb_result=$?;
  ((!(_mb_is_tested & 1))) || for _mb_pid; do
    case $_mb_pid in
      (''|*[!0-9]*) ;;
      (*) [[ ${_mb_jobs[_mb_pid]-} != d* ]] || _mb_excuse "$_mb_pid" 0; [[ ${_mb_jobs[_mb_pid]-} == [gl]* ]] || builtin unset "_mb_jobs[$_mb_pid]";;
    esac;
  done;
  return "$_mb_result";
};

# _mb_end [last] judges the jobs at a shell's end, or after its EXIT trap. Bash discards the status of a job that ends between this and its own exit, as
# one that fails at once often would. So the main shell first gives its jobs 100 ms. The task waits for them anyway, but they may wait for this shell.
_mb_end() {
  local _mb_result=$? _mb_attempt;
  if ((BASHPID == $$ && ${#_mb_jobs[@]})) && [[ $# != 0 || ! $(builtin trap -p EXIT) ]]; then
    for ((_mb_attempt = 0; _mb_attempt < 20; _mb_attempt++)); do
      builtin kill -0 "${!_mb_jobs[@]}" && builtin command -p sleep 0.005 || break;
    done 2>/dev/null;
  fi;
  _mb_reap ended;
  return "$_mb_result";
};

# _mb_chain BEFORE AFTER "$_" follows a trap command, and puts these commands around the action for EXIT. In the main shell it keeps only AFTER.
_mb_chain() {
  local _mb_result=$? _mb_before=$1 _mb_after=$2 _mb_action;
  ((_mb_current)) || _mb_before=;
  if [[ $_mb_before$_mb_after ]]; then
    _mb_action=$(builtin trap -p EXIT); builtin eval "builtin set -- ${_mb_action#trap -- } ''";
    (($# == 3)) || builtin set -- '';
    if [[ $1 != *_mb_abort* && $1 != *_mb_end* && $_mb_before$1 ]]; then builtin trap -- "$_mb_before$1"$'\n'"$_mb_after" EXIT; fi;
  fi;
  return "$_mb_result";
};
