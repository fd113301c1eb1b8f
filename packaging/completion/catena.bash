# Completes subcommands and options from the program's own help text.
_complete_catena() {
  local current=${COMP_WORDS[COMP_CWORD]} command=("${COMP_WORDS[0]}") word help subcommands
  for word in "" "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if [[ -z $word ]] || grep -qxF -- "$word" <<<"$subcommands"; then
      command+=(${word:+"$word"})
      help=$("${command[@]}" --help 2>/dev/null)
      subcommands=$(sed -n '/^Subcommands:/,$ s/^  \([a-z][a-z-]*\).*/\1/p' <<<"$help")
    fi
  done
  if [[ $current == -* ]]; then
    mapfile -t COMPREPLY < <(compgen -W "$(grep -oP '^  (-\w,)?\K--[a-z-]+' <<<"$help")" -- "$current")
  elif [[ ${COMP_WORDS[COMP_CWORD - 1]} != -* ]]; then
    mapfile -t COMPREPLY < <(compgen -W "$subcommands" -- "$current")
  fi
}
complete -o default -F _complete_catena catena
