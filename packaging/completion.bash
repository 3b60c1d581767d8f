# Bash completion for rackpool. Commands and flags come from the program's own --help.
# shellcheck shell=bash

_rackpool_list_candidates() {
  local program=$1 current=$2 previous=$3 command='' index
  for ((index = 1; index < COMP_CWORD; index++)); do
    case ${COMP_WORDS[index]} in
      --) return ;;
      --rack | --node | --tenant) ((index++)) ;;
      -*) ;;
      *) command=${command:-${COMP_WORDS[index]}} ;;
    esac
  done
  local help value_type
  help=$("$program" ${command:+"$command"} --help 2>/dev/null)
  value_type=$(awk -v flag="$previous" '$1 == flag && /^  -[^ ]+ [^ ]/ { print $2 }' <<<"$help")
  if [[ $value_type == *'|'* ]]; then
    echo "${value_type//|/ }"
  elif [[ -n $value_type ]]; then
    return
  elif [[ $current == -* ]]; then
    grep -oP '^  (-\w,)?\K--[a-z-]+' <<<"$help"
  elif [[ -z $command || $command == fault ]]; then
    grep -oP '^  \K[a-z][a-z-]*(, [a-z]+)*(?=  )' <<<"$help" | tr -d ,
  fi
}

_rackpool_complete() {
  mapfile -t COMPREPLY < <(compgen -W "$(_rackpool_list_candidates "$@")" -- "$2")
}

complete -o default -F _rackpool_complete rackpool
