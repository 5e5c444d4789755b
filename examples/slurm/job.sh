#!/bin/sh
# The batch script of submit.sh. Its arguments are the trainer's command.
set -eu
umask 077
export BLINDTUNE_CHECKPOINT_DIRECTORY="$BLINDTUNE_JOB_DIRECTORY/checkpoint"
export BLINDTUNE_PARAMS_FILE="$BLINDTUNE_JOB_DIRECTORY/params.json"
export BLINDTUNE_SCORE_FILE="$BLINDTUNE_JOB_DIRECTORY/score"

# A requeued job runs this script again, and must start from BLINDTUNE_COMPLETED_EPOCHS again.
rm -rf "$BLINDTUNE_JOB_DIRECTORY/succeeded" "$BLINDTUNE_CHECKPOINT_DIRECTORY" "$BLINDTUNE_SCORE_FILE"*
cp -a "$BLINDTUNE_JOB_DIRECTORY/initial-checkpoint" "$BLINDTUNE_CHECKPOINT_DIRECTORY"

# A trainer can resume from the newest ctime, which no copy keeps. Order them as the agent does.
find "$BLINDTUNE_CHECKPOINT_DIRECTORY" -mindepth 1 ! -type l -printf '%T@ %p\0' |
    LC_ALL=C sort -zn | tail -zn 64 |
    xargs -0r sh -ec 'for entry; do sleep 0.02; chmod u+r "${entry#* }"; done' sh
"$@"

# The checkpoint leaves the job's directory, so links into it must be relative, and others absolute.
find "$BLINDTUNE_CHECKPOINT_DIRECTORY" -type l -exec sh -ec 'for link; do
    case $(readlink "$link")/ in
    "$BLINDTUNE_CHECKPOINT_DIRECTORY"/*)
        chmod u+w "${link%/*}"
        ln -sfT -- "$(realpath -ms --relative-to="${link%/*}" "$(readlink "$link")")" "$link"
        ;;
    [!/]*)
        target=$(realpath -ms "${link%/*}/$(readlink "$link")")
        case $target/ in
        "$BLINDTUNE_CHECKPOINT_DIRECTORY"/*) ;;
        *) chmod u+w "${link%/*}" && ln -sfT -- "$target" "$link" ;;
        esac
        ;;
    esac
done' sh {} +
touch "$BLINDTUNE_JOB_DIRECTORY/succeeded"
