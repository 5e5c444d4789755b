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
    target=$(readlink "$link") directory=${link%/*}
    case $target/ in
    "$BLINDTUNE_CHECKPOINT_DIRECTORY"/*) target=$(realpath -ms --relative-to="$directory" "$target") ;;
    /*) continue ;;
    *)
        target=$(realpath -ms "$directory/$target")
        case $target/ in "$BLINDTUNE_CHECKPOINT_DIRECTORY"/*) continue ;; esac
        ;;
    esac
    # A trainer can resume from the newest mtime.
    link_time=$(stat -c %y "$link") directory_time=$(stat -c %y "$directory")
    chmod u+w "$directory"
    ln -sfT -- "$target" "$link"
    touch -hmd "$link_time" "$link"
    touch -md "$directory_time" "$directory"
done' sh {} +
touch "$BLINDTUNE_JOB_DIRECTORY/succeeded"
