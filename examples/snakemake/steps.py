"""The steps of the Snakefile, each with the name of its rule. Snakemake defines the variable snakemake."""

from pathlib import Path

import mobula

FILTER_COMMAND = """zcat | awk -v n="$MIN_LENGTH" '{ read = read $0 ORS } NR % 4 == 2 { size = length($0) }
    NR % 4 == 0 { if (size >= n) printf "%s", read; read = "" } END { exit NR % 4 != 0 }' |
    gzip -n > "$MOBULA_OUTPUT_DIR/${MOBULA_INPUT_FILE##*/}" """
COUNT_COMMAND = r"""printf '%s\t%d\n' "${MOBULA_INPUT_FILE##*/}" $(( $(zcat | wc -l) / 4 ))"""

client = mobula.Client()


def run_job(step, *phases, **options):
    """Run one job for a whole step, and record its ID once it has succeeded."""
    name = f"{step.params.results} {step.output[0]}"
    # Snakemake has deleted the file with the ID by now, so the step's last job is found by its name.
    if previous := next(client.list_jobs(name=name), None):
        client.get_job(previous["id"]).cancel()
        client.get_job(previous["id"]).wait(check=False)
        options["reuse"] = previous["id"]
    job = client.submit_job(*phases, name=name, **options)
    job.wait(on_status=mobula.print_progress)
    Path(step.output[0]).write_text(job.id)


def get_input_job(step):
    return client.get_job(Path(step.input[0]).read_text())


def filter_reads(step):
    run_job(
        step,
        mobula.Map(FILTER_COMMAND),
        inputs=step.params.reads + "*.fq.gz",
        env={"MIN_LENGTH": step.params.min_length},
        publish=step.params.results + "filtered/",
        overwrite=True,
    )


def count_reads(step):
    files = [url for result in get_input_job(step).list_results() for url in result["files"]]
    run_job(step, mobula.Map(COUNT_COMMAND), literal_inputs=files)


def write_report(step):
    Path(step.output[0]).write_bytes(get_input_job(step).read_output())


globals()[snakemake.rule](snakemake)  # noqa: F821
