// AES-256-GCM with a zero nonce. `operation` is "encrypt" or "decrypt".
// The byte arguments are views of the module's memory, which WebCrypto copies before it returns.

export async function importKey(operation, key) {
  return crypto.subtle.importKey("raw", key, "AES-GCM", false, [operation]);
}

export async function runAesGcm(operation, key, additionalData, text) {
  return crypto.subtle[operation]({ name: "AES-GCM", iv: new Uint8Array(12), additionalData }, key, text);
}
