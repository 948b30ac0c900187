#!/usr/bin/env -S LC_ALL=C TMOUT= @BASH_PATH@ -p
# Runs a decompressor, passes its messages on, and records a truncated or corrupt input for FindDamage.
# The status alone does not tell that from a missing file or from another format, which scripts often ignore.
name=${0##*/} decompresses= checks= is_damaged= has_messages= is_explained= operands=()
case $name in (*cat|*un*) decompresses=1;; esac
for argument; do
  case $name:$argument in
    (*:--de*|*:--unc*|lz4*:*.lz4) decompresses=1;;&
    ("$name":[!-]*) [[ $argument != *[!0-9]* ]] || operands+=("$argument");;
    (*:--test|*:--list) checks=1;;
    (*:-[!-]*) [[ $argument != *d* ]] || decompresses=1; [[ ${argument%%[SFCDo]*} != *[tl]* ]] || checks=1;;
  esac
done
case $name:" $* " in (*cat:*|*' -c'*|*' -'?c*|*' --stdout '*) [[ ! /dev/stdout -ef /dev/null ]] || checks=1;; esac
[[ $decompresses && ! $checks && -e /dev/stdout ]] || exec -a "$name" @PROGRAM@ "$@"
[[ -e /dev/stderr ]] || exec 2>/dev/null

# An unknown format is damage if the file's name promises this one.
stdin_name=stdin
[[ ! /dev/stdin -ef ${MOBULA_INPUT_FILE-} ]] || stdin_name=$MOBULA_INPUT_FILE

# With a process substitution in place of the pipeline, bash 5.2 sometimes loses the status.
shopt -s lastpipe
exec {output}>&1 {errors}>&2 2>/dev/null
printf @MONITOR_NAME@ >/proc/self/comm
trap 'kill $(jobs -p)' EXIT
@MONITOR_VARIABLE@=$$ exec -a "$name" @PROGRAM@ "$@" 2>&1 >&$output {output}>&- {errors}>&- | while end=$'\n'; IFS= read -r line || { end=; [[ $line ]]; }; do
  trap '' PIPE
  printf %s "$line$end" >&$errors
  has_messages=1
  line=${line#"$name: "}
  case ${line/stdin/"$stdin_name"} in
    (*'No such file'*|*'does not exist'*|*'s a directory'*|*'Permission denied'*|*'already exists'*) is_explained=1;;
    (*nexpected\ end\ of*|*'ends unexpectedly'*|*premature*' end'*|*'Unfinished stream'*|*'EOF marker is absent'*|*'[E::bgzf_'[ru]*|\
     *'invalid compressed data'*|*' is corrupt'*|*' corrupted'*|*'integrity error'*|*'ecoding error'*|*'inflate error'*|*'Decompression error'*|\
     *' -- not supported'*|*'header checksum'*|*'trailing garbage ignored'*|\
     *gz:\ not\ in\ gzip*|*gz*\ unrecognized\ format|*gz*\ empty|*gz\ is\ not\ compressed*|*gz:\ not\ a\ compressed*|*bz2*\ is\ not\ a\ bzip2*|\
     *.xz*:\ File\ format\ not*|*.zst*:\ unsupported\ format*) is_damaged=1;;
    (*format*|*' not '*compressed*|*'not a bzip2'*|*'Unrecognized header'*|*' empty'|*suffix*|*extension*|*ignored*|*kipping*|*' link'*|\
     *[Uu]sage*|*option*|*parameter*|*'Read-only'*|*'resource busy'*|*'not permitted'*) is_explained=1;;
  esac
done
status=${PIPESTATUS[0]}
trap - EXIT PIPE

# has_magic FILE succeeds for a regular file that starts as the program's format does.
has_magic() {
  local magic
  [[ ! -f $1 ]] || IFS= read -r -d '' -n 2 magic <"$1"
  case $name:${magic-} in (*gz*:$'\x1f\x8b'|gunzip:$'\x1f\x8b'|z*:$'\x1f\x8b'|b*:BZ|*xz*:$'\xfd'7|*lz*:]|*zstd*:$'(\xb5'|*lz4*:$'\x04"') ;; (*) return 1;; esac
}

# has_only_short_files succeeds if each input is a plain file that ends before a header could. The programs report that as a truncation.
has_only_short_files() {
  for operand in "${operands[@]:-/dev/stdin}"; do
    if [[ ! -f $operand ]] || IFS= read -r -d '' -n 12 line <"$operand" || has_magic "$operand"; then return 1; fi
    case $operand:$(command -p readlink -f -- "$operand"): in (*[gx]z:*|*bz2:*|*.zst:*|*.lz4:*|*.lzma:*|*.bam:*|*.bcf:*) return 1;; esac
  done
}

# Any other failure is damage too, unless something explains it. A pipe without a reader polls as readable.
if ((status > 0 && status < 126)) && ! { [[ -p /dev/stdout ]] && read -t 0 <&1; }; then
  # With -q, some programs print nothing. An input that is no file of the program's format then explains the failure, if the others are intact.
  if [[ ! $has_messages ]]; then
    for operand in "${operands[@]:-/dev/stdin}"; do [[ -p $operand ]] || has_magic "$operand" || is_explained=1; done
    # With these options, an intact file may need them.
    [[ ! $is_explained || " $*" == *' -'@(D|M|-long|-mem|-patch)* ]] || for operand in "${operands[@]}"; do
      ! has_magic "$operand" || (exec -a "$name" @PROGRAM@ -dc <"$operand" >/dev/null) || is_damaged=1
    done
  fi
  [[ $is_explained ]] || is_damaged=1
fi

[[ ! $is_damaged ]] || ! has_only_short_files || is_damaged=
# zgrep passes -f without its user's request, and gzip then accepts an empty file.
is_empty_input=
[[ ${MOBULA_INPUT_FILE-} != *.@(gz|bz2|xz|zst) || -s $MOBULA_INPUT_FILE ]] || for operand in "${operands[@]:-/dev/stdin}"; do
  [[ ! $operand -ef $MOBULA_INPUT_FILE ]] || is_empty_input=1
done

[[ ! $is_empty_input || $(</proc/$PPID/comm) != *grep ]] || is_damaged=1
[[ ! $is_damaged ]] || printf 'damaged %s 0 0 %s %s\0' $$ $((status ? status : 1)) "$name" >>@REPORT_PATH@
# A caller may tell a signal from an exit status, as tar does for SIGPIPE.
((status <= 128 || status > 192)) || kill -$((status - 128)) $$
exit "$status"
