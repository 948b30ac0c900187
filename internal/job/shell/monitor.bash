#!/usr/bin/env -S LC_ALL=C TMOUT= @BASH_PATH@ -p
# Runs a decompressor, passes its messages on, and records a truncated or corrupt input for FindDamage.
# The status alone does not tell that from a missing file or from another format, which scripts often ignore.
name=${0##*/} decompresses= checks= is_damaged= has_messages=
case $name in (*cat|*un*) decompresses=1;; esac
for argument; do
  case $name:$argument in
    (*:--) break;;
    (*:--de*|*:--unc*|lz4*:*.lz4) decompresses=1;;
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
trap 'kill $(jobs -p)' EXIT
exec -a "$name" @PROGRAM@ "$@" 2>&1 >&$output {output}>&- {errors}>&- | while end=$'\n'; IFS= read -r line || { end=; [[ $line ]]; }; do
  trap '' PIPE
  printf %s "$line$end" >&$errors
  has_messages=1
  line=${line#"$name: "}
  case ${line/stdin/"$stdin_name"} in
    (*'No such file'*) ;;
    (*nexpected\ end\ of*|*'ends unexpectedly'*|*'premature end'*|*'Unfinished stream'*|*'EOF marker is absent'*|*'[E::bgzf_'[ru]*|\
     *'invalid compressed data'*|*' is corrupt'*|*' corrupted'*|*'integrity error'*|*'Decoding error'*|*'Decompression error'*|\
     *' -- not supported'*|*'header checksum'*|*'trailing garbage ignored'*|\
     *gz:\ not\ in\ gzip*|*gz*\ unrecognized\ format|*gz*\ empty|*gz\ is\ not\ compressed*|*bz2*\ is\ not\ a\ bzip2*|\
     *.xz*:\ File\ format\ not*|*.zst*:\ unsupported\ format*) is_damaged=1;;
  esac
done
status=${PIPESTATUS[0]}
trap - EXIT PIPE
# With -q, some programs print nothing, also for a pipe without a reader, which polls as readable.
[[ $has_messages ]] || ((status == 0 || status > 125)) || { [[ -p /dev/stdout ]] && read -t 0 <&1; } || is_damaged=1

if [[ $is_damaged ]]; then
  pids=
  for ((pid = $$; pid > 1; )); do
    pids+=" $pid"
    read -r line </proc/$pid/stat || break
    line=${line##*) ? } && pid=${line%% *}
  done
  printf 'damaged %s %s %s%s\0' "${EPOCHREALTIME/./}" $((status ? status : 1)) "$name" "$pids" >>@DAMAGE_PATH@
fi
# A caller may tell a signal from an exit status, as tar does for SIGPIPE.
((status <= 128 || status > 192)) || kill -$((status - 128)) $$
exit "$status"
