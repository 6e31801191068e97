<#macro page title>
<#compress>
<title>${title?truncate(48)} | ${site}</title>
<main><#nested></main>
</#compress>
</#macro>
