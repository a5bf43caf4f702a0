//! Tests of the crate's public API.

mod archive;
mod audit;
mod authors;
mod collapse;
mod deletions;
mod devices;
mod evidence;
mod files;
mod fixture;
mod formats;
mod fresh;
mod locks;
mod membership;
mod mmr;
mod signatures;
mod vectors;
