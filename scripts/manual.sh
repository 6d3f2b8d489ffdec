#!/usr/bin/env bash
# Lists the files that go beside the program in a release: the manual, the licences, and whatever their links lead to.
# It fails if a link is dead, or names a heading that its page lacks.
set -euo pipefail
cd "$(dirname "$0")/.."

# Starting a program for each link would take half a minute, so these are read once.
declare -A is_tracked has_heading links listed
while read -r file; do is_tracked[$file]=1; done < <(git ls-files)
while IFS=: read -r file heading; do
    # An anchor is in lower case, with hyphens for spaces and no other signs.
    heading=${heading,,} && heading=${heading// /-}
    has_heading[$file#${heading//[^a-z0-9_-]/}]=1
done < <(git grep -oP '^#+ \K.*' -- '*.md')
while IFS=: read -r file link; do links[$file]+=" $link"; done < <(git grep -oP '\]\(\K[^:() ]+(?=\))' -- '*.md')

mapfile -t queue < <(git ls-files README.md CHANGELOG.md LICENSE docs crates/resident/text/model/NOTICE.md crates/operator/setup/harbor-node.service)
status=0
for ((next = 0; next < ${#queue[@]}; next++)); do
    file=${queue[next]}
    [[ -z ${listed[$file]:-} ]] || continue
    listed[$file]=1
    echo "$file"
    read -ra own <<<"${links[$file]:-}"
    for link in "${own[@]}"; do
        path=${link%%#*} target=/$file
        [[ -z $path ]] || target=${target%/*}
        while [[ $path == ../* ]]; do target=${target%/*} path=${path#../}; done
        target=$target${path:+/$path} && target=${target#/}
        targets=("$target")
        [[ ${is_tracked[$target]:-} ]] || mapfile -t targets < <(git ls-files -- "$target")
        queue+=("${targets[@]}")
        if ((${#targets[@]} == 0)) || [[ $link == *#* && $target == *.md && -z ${has_heading[$target#${link#*#}]:-} ]]; then
            echo "$file: the link to $link is dead" >&2
            status=1
        fi
    done
done
exit $status
