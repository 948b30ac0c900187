"""The endpoints and keys, from the same sources as the command line's."""

import os
from codecs import BOM_UTF8, BOM_UTF16_BE, BOM_UTF16_LE
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import Any

from botocore.session import Session

from .errors import MobulaError


@dataclass(frozen=True)
class Settings:
    endpoints: list[str]
    access_key: str
    secret_key: str = field(repr=False)
    ca_bundle: str | None


def load_settings(endpoints: str, access_key: str, secret_key: str, ca_bundle: str) -> Settings:
    """Fill the empty arguments from the environment, and then from the AWS profile.

    Only local files are read: there is no default endpoint, and no remote source of keys.
    """
    endpoints = endpoints or _get_variable("MOBULA_ENDPOINTS", "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
    ca_bundle = ca_bundle or _get_variable("AWS_CA_BUNDLE")
    if not access_key:
        access_key, secret_key = _get_variable("AWS_ACCESS_KEY_ID"), _get_variable("AWS_SECRET_ACCESS_KEY")
    if not endpoints or not access_key:
        session = _load_session()
        profile: dict[str, Any] = session.get_scoped_config()
        s3_settings = session.full_config.get("services", {}).get(profile.get("services"), {}).get("s3", {})
        endpoints = endpoints or s3_settings.get("endpoint_url") or profile.get("endpoint_url", "")
        ca_bundle = ca_bundle or profile.get("ca_bundle", "")
        if not access_key:
            access_key, secret_key = profile.get("aws_access_key_id", ""), profile.get("aws_secret_access_key", "")
    urls = [url.rstrip("/") for url in endpoints.replace(",", " ").split()]
    if not urls:
        raise MobulaError("no endpoint is configured: set MOBULA_ENDPOINTS or AWS_ENDPOINT_URL to a gateway's URL")
    for url in urls:
        if not url.startswith(("http://", "https://")) or url.count("/") > 2:
            raise MobulaError(f"endpoint {url!r} is not http://HOST[:PORT] or https://HOST[:PORT]")
    if not access_key or not secret_key:
        raise MobulaError("no key is configured: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE")
    return Settings(urls, access_key, secret_key, ca_bundle or None)


def _load_session() -> Session:
    """Return a session that has read the AWS files. botocore rejects a byte order mark, so it gets copies."""
    session = Session()
    with ExitStack() as copies:
        for variable in "config_file", "credentials_file":
            path = Path(os.path.expandvars(session.get_config_variable(variable))).expanduser()
            content = path.read_bytes() if path.is_file() and os.access(path, os.R_OK) else b""
            if content.startswith((BOM_UTF8, BOM_UTF16_LE, BOM_UTF16_BE)):
                copy = copies.enter_context(NamedTemporaryFile("w", buffering=1))
                print(content.decode("utf-8-sig" if content.startswith(BOM_UTF8) else "utf-16"), file=copy)
                session.set_config_variable(variable, copy.name)
        _ = session.full_config
    return session


def _get_variable(*names: str) -> str:
    return next(filter(None, (os.environ.get(name, "").strip() for name in names)), "")
